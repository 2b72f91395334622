# Two mirrors of the same packets looked like a bypass

**Found by** a model tester, in the fix of operator-6 (74325bce).

**Symptom.** With two switches on one path, `status` said "only partly protected", although every packet passed a filter.

**Cause.** It summed the GRE mirrors of different senders, and nothing says whether they copy the same packets.

**Fix.** A share that only that sum shows is a warning that names both causes.

**Test.** `SumsTheGreMirrorsOfTwoSwitchesButNotTwoCopiesOfOne`.

**Cost.** A real bypass beside two switches is a warning, and a site with duplicate mirrors keeps that warning.
