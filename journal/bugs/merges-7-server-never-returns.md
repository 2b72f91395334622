# merges-7: a file's server cannot return in a form that an edit once replaced

**Found by:** a model tester (merges).

**Symptom:** An edit changes form A to B; a push sets C; a push removes the server; a push lists A. It succeeds without
the server, with the note "stay as edits left them".

**Cause:** A push forgets only the hashes of the forms that it displaces, B and C. The log does not say which hashes
belong to one server.

**Fix:** Every removal by an edit records the item's identity, and a push forgets the identity of what it displaces. So a
file's absent server, rule or mode is ignored only if the log has both its form and its identity.

**Test:** `ServerThatAPushRemovedCanReturnInItsFirstForm`, `ServerThatAPushRemovedCanReturnUnderItsFirstName`. The model of
`PushMerge.MatchesTheModel` had the same mistake, and now records whether an edit removed an absent server.
