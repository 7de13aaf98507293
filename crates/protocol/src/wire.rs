//! How messages become bytes. The encoding is positional: any change to a message needs a new wire version.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A request, and the type of its reply.
pub trait Call: Into<Self::Request> + Send + 'static {
    /// The enum of all the requests that travel with it.
    type Request: Serialize + DeserializeOwned;
    /// What comes back.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// Declares an enum of requests, with a variant for each listed type, and gives each type its reply.
#[macro_export]
macro_rules! calls {
    ($(#[$doc:meta])* pub enum $requests:ident { $($call:ident => $reply:ty),* $(,)? }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
        #[allow(clippy::large_enum_variant, reason = "a request is only encoded or taken apart, and never kept")]
        pub enum $requests {
            $(#[doc = concat!("See [`", stringify!($call), "`].")] $call($call),)*
        }

        impl $requests {
            /// The request's name, for counters and logs.
            pub fn name(&self) -> &'static str {
                match self {
                    $(Self::$call(_) => stringify!($call),)*
                }
            }
        }

        $(
            impl From<$call> for $requests {
                fn from(call: $call) -> Self {
                    Self::$call(call)
                }
            }

            impl $crate::wire::Call for $call {
                type Request = $requests;
                type Reply = $reply;
            }
        )*
    };
}

/// Bytes that are not the message that was expected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(String);

/// Encodes a message.
pub fn encode<T: Serialize>(message: &T) -> Bytes {
    let encoded = postcard::to_extend(message, Vec::with_capacity(128));
    encoded.expect("messages are plain data, and a vector has room").into()
}

/// Decodes a message, which must fill `bytes` exactly.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((message, [])) => Ok(message),
        Ok((_, rest)) => Err(Malformed(format!("{} bytes too many", rest.len()))),
        Err(error) => Err(Malformed(error.to_string())),
    }
}
