# `Rack5` and `rack5` were two failure domains

**Found by** an independent tester (a model).

**Symptom.** One rack could hold both copies of an object, while the health was `ok`.

**Fix.** The leader refuses a registration that would add such a spelling. Comparing without case was rejected: apply counts the domains, so replicas of the previous release would diverge,
and a running cluster could lose the second domain that its writes need. The first fix let two simultaneous registrations pass, so those with a new domain now take turns. Servers that already have both spellings keep starting.

**Test.** `status::a_new_spelling_of_a_failure_domain_is_refused`.
