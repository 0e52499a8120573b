//! The stripefs client library.
