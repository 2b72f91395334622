# Five tests of the history wait for an expiry that is now held (open)

**Found by:** the full test run, after a stopped tracker began to hold expiry wherever no router has BFD with the trackers.

**Cause** (read): Their loopback cluster has no BFD router, which looks like a static mirror. They stop a tracker and wait for a session to expire.

**Next step:** Give them a BFD router, and have the change checked independently. Until then they are unchanged and expected to fail, so the merge of a
returning tracker's history has less coverage.
