# The renewals of nearly idle mounts saturate the leader (open)

**Found by.** An independent tester (a model).

**Symptom.** 400 mounts each made one cached `stat` in 10 s. The leader used 0.27 to 0.30 cores, against 0.14 for the same calls from 20 mounts. With
0.09 cores for each replica, calls took 26 to 28 s, against 0.5 s.

**Cause,** as read from the source. One call keeps a mount's read leases in use for 15 s (`client/src/cache/leases.rs`), during which it renews them
every 0.4 s, beside its session's renewals. Late renewals let the caches lapse, so cached calls go to the leader too. The saturated leader hands over
about every 4 s, and each successor is saturated in turn.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `renewals_saturate_leader`.
