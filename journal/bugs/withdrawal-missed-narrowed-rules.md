# A withdrawal missed the parts of a narrowed rule

**Found by** a model tester.

**Symptom.** `upstream withdraw ID` succeeded, and the provider kept discarding for the remaining 7 days.

**Cause.** The parts had new ids and no record of their origin.

**Fix.** A part records `ancestor_ids`, an optional key, and a withdrawal ends every active descendant.

**Test.** `WithdrawalEndsThePartsOfANarrowedRuleAndNoOtherRule`. The tester's case passes.
