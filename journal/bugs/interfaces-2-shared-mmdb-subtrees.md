# interfaces-2 and interfaces-6: valid MMDB files were refused or gave nothing

**Found by** a model tester.

**Symptom.** A file whose writer shares equal subtrees was "no valid MMDB file". `asns` found nothing in DB-IP's ISP files.

**Cause.** The traversal was bounded by twice the node count. The AS number was not read from `traits`.

**Fix.** A subtree without a selected record is traversed once, and the number of selected networks bounds the rest. `traits` is read.

**Tests.** `GeoDatabase.ListsEveryPositionOfASharedSubtree` and `BoundsTheTraversalOfSharedSubtrees`. Both cases pass.

**Cost.** One bit per node of the file.
