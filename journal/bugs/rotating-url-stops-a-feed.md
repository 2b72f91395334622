# A small URL whose addresses all change stops its feed

**Found by** a model tester. A regression of 763f1234; 503db637 passes.

**Symptom.** A feed has one URL with 10,000 addresses, and one with three recent ones, which all change. Once the first has lost 0.5%, every refresh is refused, although
`max_change_percent` is 50. That lasts until the list regrows or an operator confirms. 3 of 3 runs; if one of the three addresses stays, every refresh succeeds.

**Cause.** `fetch_feed` attributes any loss of over 20 prefixes to a part that has none of the listed ones. It does not know each part's previous size.
