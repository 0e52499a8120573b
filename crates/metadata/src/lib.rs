//! The metadata service: namespace, sessions and locks.
