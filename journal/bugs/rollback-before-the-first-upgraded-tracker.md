# Open: a rollback before the first upgraded tracker expires sessions

**Found by** a model tester, in commit ebba5b35.

**How it shows.** A site runs f719d86 with a static mirror, or with its only tap at the first tracker of the upgrade. The new program does not start there, and
`upgrade --rollback` restores the old one after 2.3 s. Of 600 flows with one packet per 0.97 timeouts of 20 s, 563 to 588 survived. All survived without the fault,
between two new builds, with the fault at a filter, and with BFD.

**Cause,** from the code. The tracker leaves under the old primary, which starts no hold, and no upgraded voter ever replaces that primary.

No fix has been tried.
