# `--replace` took one address of a customer's server without `--confirm`

**Found by** a model tester (tenants-10).

**How it showed.** A server with two addresses lost one to another name and tenant, with exit code 0 and no note.

**Cause.** The hazard was raised only if the name kept no address.

**Fix.** It is raised for each entry that is neither kept, transferred nor removed by name.

**Test.** `CustomerTest.ReplacementOfOneOfTwoAddressesNeedsConfirmation`.

**Cost.** None.
