//! Bytes and 64-bit numbers. Both are copied, so the client's thread holds nothing of JavaScript's.

use napi::bindgen_prelude::*;
use napi::{JsValue, sys};
use shardroot_client::Bytes;
use shardroot_client::hosted::Place;

/// It comes as text or a `Uint8Array`, and goes as a `Buffer`.
pub struct Data(pub Bytes);

/// A shard's number, or a lane's name.
pub struct Where(pub Place);

/// A `bigint`, whose range has been checked.
#[derive(Clone, Copy)]
pub struct Exact(pub u64);

// SAFETY, for all of these: each passes its caller's environment and value on to napi's own conversion.

impl FromNapiValue for Data {
    unsafe fn from_napi_value(env: sys::napi_env, value: sys::napi_value) -> Result<Self> {
        Ok(Self(match unsafe { Unknown::from_napi_value(env, value) }?.get_type()? {
            ValueType::String => unsafe { String::from_napi_value(env, value) }?.into(),
            _ => Bytes::copy_from_slice(unsafe { <&[u8]>::from_napi_value(env, value) }?),
        }))
    }
}

impl ToNapiValue for Data {
    unsafe fn to_napi_value(env: sys::napi_env, Self(bytes): Self) -> Result<sys::napi_value> {
        Ok(BufferSlice::copy_from(&Env::from_raw(env), bytes)?.raw())
    }
}

impl FromNapiValue for Where {
    unsafe fn from_napi_value(env: sys::napi_env, value: sys::napi_value) -> Result<Self> {
        Ok(Self(match unsafe { Unknown::from_napi_value(env, value) }?.get_type()? {
            ValueType::Number => Place::Shard(unsafe { u32::from_napi_value(env, value) }?),
            _ => Place::Lane(unsafe { Data::from_napi_value(env, value) }?.0),
        }))
    }
}

impl FromNapiValue for Exact {
    unsafe fn from_napi_value(env: sys::napi_env, value: sys::napi_value) -> Result<Self> {
        Ok(Self(unsafe { BigInt::from_napi_value(env, value) }?.get_u64().1))
    }
}

impl ToNapiValue for Exact {
    unsafe fn to_napi_value(env: sys::napi_env, Self(number): Self) -> Result<sys::napi_value> {
        unsafe { u64::to_napi_value(env, number) }
    }
}
