# A class move only lengthens a timeout

## The problem

Moving sessions to a shorter class needs the previous rule set, to tell a session that had its service's class from an import that
stated a longer one on purpose. A voter may lack that set after a restart, a pause or five quick edits. It kept four earlier sets, a
marker file and a rule about first scans; 7 of the 18 bugs in this area came from earlier fixes, and three wrong results remained.

## Options

| Option | Result |
|---|---|
| Store an absolute expiry tick | Rejected: after a crash each session needs its own timeout again, and raising a timeout would rewrite up to 25 million entries |
| Keep the class for life | Rejected: an idle SSH session would end after 15 minutes although the operator has given its service 12 hours |
| Move only towards a longer timeout | Chosen: it needs only the active rule set. The prototype deleted 245 source lines and added 38. |
| Exempt closed ports | Rejected: reopening a port would then need a scan, and so would every added server |

## The choice

After a scan or an import, a session's timeout is at least its service's. A voter scans at its start, and after each change of a
class or a timeout. Without the scan after a timeout change, 1 of 25 rounds with random pushes and voter kills broke the invariant; with it, none.

Existing sessions keep a longer class for life, and lowering that class's timeout still shortens them. Voters of commit 6a3d1eb also
move sessions only towards their service's class, so a mixed cluster does not oscillate.
