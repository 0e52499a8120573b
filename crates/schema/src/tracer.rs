//! A deserializer that makes up a value, and records what its type asks for.

use std::any::type_name;

use serde::de::value::Error;
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

use crate::definition::{Definition, Schema, Variant, remove_module_paths};

type Result<T> = std::result::Result<T, Error>;

/// Appends the description of one value to `shape`.
pub(crate) struct Tracer<'a> {
    pub schema: &'a mut Schema,
    pub shape: &'a mut String,
}

/// `name` is the one that serde uses. A hand-written visitor may produce another type, as that of `Range` does.
fn build_key<T>(name: &str) -> (String, &'static str) {
    let rust_name = remove_module_paths(type_name::<T>());
    (if rust_name.starts_with(name) { rust_name } else { format!("{name}<{rust_name}>") }, type_name::<T>())
}

impl Tracer<'_> {
    /// Returns the value and the shapes of its `count` elements.
    fn trace_elements<'de, V: Visitor<'de>>(
        &mut self,
        count: usize,
        visitor: V,
    ) -> Result<(V::Value, Vec<String>)> {
        let mut elements = Elements { schema: self.schema, count, shapes: Vec::new() };
        Ok((visitor.visit_seq(&mut elements)?, elements.shapes))
    }

    /// Defines the struct `name` by the shape that `trace` appends.
    fn trace_struct<T>(self, name: &str, trace: impl FnOnce(Tracer) -> Result<T>) -> Result<T> {
        let (key, mut fields) = (build_key::<T>(name), String::new());
        let value = trace(Tracer { schema: self.schema, shape: &mut fields })?;
        self.shape.push_str(&key.0);
        self.schema.definitions.insert(key, Definition::Struct(fields));
        Ok(value)
    }

    fn trace_enclosed<T>(
        self,
        prefix: &str,
        suffix: char,
        trace: impl FnOnce(Tracer) -> Result<T>,
    ) -> Result<T> {
        self.shape.push_str(prefix);
        let value = trace(Tracer { schema: self.schema, shape: self.shape })?;
        self.shape.push(suffix);
        Ok(value)
    }
}

macro_rules! trace_primitives {
    ($($method:ident $visit:ident $name:literal $value:expr,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            self.shape.push_str($name);
            visitor.$visit($value)
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    trace_primitives! {
        deserialize_bool visit_bool "bool" false,
        deserialize_u8 visit_u8 "u8" 0,
        deserialize_u16 visit_u16 "u16" 0,
        deserialize_u32 visit_u32 "u32" 0,
        deserialize_u64 visit_u64 "u64" type_name::<V::Value>().contains("NonZero").into(),
        deserialize_u128 visit_u128 "u128" 0,
        deserialize_i32 visit_i32 "i32" 0,
        deserialize_i64 visit_i64 "i64" 0,
        deserialize_f64 visit_f64 "f64" 0.0,
        deserialize_str visit_str "string" "",
        deserialize_string visit_str "string" "",
        deserialize_bytes visit_bytes "bytes" &[],
        deserialize_byte_buf visit_bytes "bytes" &[],
    }

    serde::forward_to_deserialize_any! { i8 i16 i128 f32 char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::custom(format_args!("{} is not supported", type_name::<V::Value>())))
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.shape.push_str("()");
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.trace_enclosed("Option<", '>', |tracer| visitor.visit_some(tracer))
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value> {
        let (value, shapes) = self.trace_elements(1, visitor)?;
        *self.shape += &format!("[{}]", shapes.concat());
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'de>>(mut self, count: usize, visitor: V) -> Result<V::Value> {
        let (value, shapes) = self.trace_elements(count, visitor)?;
        *self.shape += &match shapes.as_slice() {
            [first, _, _, ..] if shapes.iter().all(|shape| shape == first) => format!("[{first}; {count}]"),
            _ => format!("({})", shapes.join(", ")),
        };
        Ok(value)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let mut elements = Elements { schema: self.schema, count: 2, shapes: Vec::new() };
        let value = visitor.visit_map(&mut elements)?;
        *self.shape += &format!("{{{}}}", elements.shapes.join(": "));
        Ok(value)
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, name: &'static str, visitor: V) -> Result<V::Value> {
        self.trace_struct(name, |_| visitor.visit_unit())
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &'static str, visitor: V) -> Result<V::Value> {
        self.trace_struct(name, |tracer| {
            tracer.trace_enclosed("(", ')', |inner| visitor.visit_newtype_struct(inner))
        })
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.trace_struct(name, |tracer| tracer.deserialize_tuple(count, visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.trace_struct(name, |tracer| tracer.struct_variant(fields, visitor))
    }

    /// Traces the first variant that is not complete.
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        let key = build_key::<V::Value>(name);
        let mut variants = match self.schema.definitions.remove(&key) {
            Some(Definition::Enum(variants)) => variants,
            _ => vec![Variant::default(); names.len()],
        };
        let index = variants.iter().position(|variant| !variant.is_complete).unwrap_or(0);
        let (was_incomplete, mut shape) =
            (std::mem::take(&mut self.schema.is_incomplete), names[index].into());
        let value =
            visitor.visit_enum(ChosenVariant(index, Tracer { schema: self.schema, shape: &mut shape }))?;
        variants[index] = Variant { shape, is_complete: !self.schema.is_incomplete };
        self.schema.is_incomplete = was_incomplete || variants.iter().any(|variant| !variant.is_complete);
        self.shape.push_str(&key.0);
        self.schema.definitions.insert(key, Definition::Enum(variants));
        Ok(value)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct ChosenVariant<'a>(usize, Tracer<'a>);

impl<'de, 'a> EnumAccess<'de> for ChosenVariant<'a> {
    type Error = Error;
    type Variant = Tracer<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Tracer<'a>)> {
        Ok((seed.deserialize(self.0.into_deserializer())?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        self.trace_enclosed("(", ')', |tracer| seed.deserialize(tracer))
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        mut self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        let (value, shapes) = self.trace_elements(names.len(), visitor)?;
        let fields: Vec<_> =
            names.iter().zip(shapes).map(|(name, shape)| format!("{name}: {shape}")).collect();
        *self.shape += &format!(" {{ {} }}", fields.join(", "));
        Ok(value)
    }
}

/// The elements of a sequence, or the keys and values of a map.
struct Elements<'a> {
    schema: &'a mut Schema,
    count: usize,
    shapes: Vec<String>,
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        (self.shapes.len() < self.count).then(|| self.next_value_seed(seed)).transpose()
    }
}

impl<'de> MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        let mut shape = String::new();
        let value = seed.deserialize(Tracer { schema: self.schema, shape: &mut shape })?;
        self.shapes.push(shape);
        Ok(value)
    }
}
