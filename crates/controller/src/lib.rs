//! Placement, failover and migration of objects.
