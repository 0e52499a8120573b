//! Ties each request type to its response type.

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A request. Its reply is encoded as `Result<Self::Response, Self::Error>`.
pub trait Call: Into<Self::Request> + Clone + Send + 'static {
    /// The enum of all requests that the receiving service accepts.
    type Request: Serialize + DeserializeOwned;
    type Response: Serialize + DeserializeOwned + Send + 'static;
    type Error: Serialize + DeserializeOwned + Send + 'static;
}

/// Defines a request enum with one variant per request struct, and implements [`Call`] for each struct.
///
/// With `within Outer::Variant`, the enum is one group of a larger request enum.
macro_rules! define_requests {
    ($(#[$documentation:meta])* $name:ident, $error:ty { $($call:ident => $response:ty,)* }) => {
        define_requests!(@enum $(#[$documentation])* $name { $($call => $response,)* });
        $(define_requests!(@call $call, $name, $response, $error, $name::$call);)*
    };
    ($(#[$documentation:meta])* $name:ident within $outer:ident::$group:ident, $error:ty {
        $($call:ident => $response:ty,)*
    }) => {
        define_requests!(@enum $(#[$documentation])* $name { $($call => $response,)* });
        $(define_requests!(
            @call $call, $outer, $response, $error, |call| $outer::$group($name::$call(call))
        );)*
    };
    (@enum $(#[$documentation:meta])* $name:ident { $($call:ident => $response:ty,)* }) => {
        $(#[$documentation])*
        #[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
        pub enum $name {
            $($call($call),)*
        }

        #[cfg(test)]
        impl $name {
            pub(crate) fn add_responses(schema: &mut stripefs_schema::Schema) {
                $(schema.add_root::<$response>(concat!("response to ", stringify!($call)));)*
            }
        }
    };
    (@call $call:ident, $request:ty, $response:ty, $error:ty, $wrap:expr) => {
        impl $crate::Call for $call {
            type Request = $request;
            type Response = $response;
            type Error = $error;
        }

        impl From<$call> for $request {
            fn from(call: $call) -> Self {
                let wrap: fn($call) -> Self = $wrap;
                wrap(call)
            }
        }
    };
}

pub(crate) use define_requests;
