# Commit ids that are not in the history

Two series of commits were squashed, so some ids in the journal and the manual do not resolve. Each names an intermediate state of one series.

| Series began at | Squashed into | Examples |
|---|---|---|
| 1fad856 | a271927 | 0f8af25, 3b9607e, 05af49b |
| bee88f8 | b62b72a, cd5b16e and bb239c3 | de4737b, ad34af0, cb35fd6, and 7334cc5, whose product code is that of cd5b16e |
