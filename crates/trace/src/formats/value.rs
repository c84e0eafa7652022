//! A stored value together with the names that its format gave its parts. `postcard` stores no
//! names, so its bytes fit only the types that wrote them. With names they fit today's types too.

use std::fmt;
use std::iter::repeat_n;

use serde::de::value::{Error, MapAccessDeserializer, MapDeserializer, SeqDeserializer};
use serde::de::{Deserialize, Deserializer, Error as _, IntoDeserializer, Visitor};

use super::types::{Named, Type, Types};

/// How much of a text is displayed.
const QUOTED_BYTES: usize = 120;

#[derive(Clone, Debug)]
pub(super) enum Value<'a> {
    Unit,
    Bool(bool),
    Unsigned(u64),
    Signed(i64),
    Text(&'a str),
    Bytes(&'a [u8]),
    Optional(Option<Box<Self>>),
    List(Vec<Self>),
    Fields(Vec<(&'static str, Self)>),
    Variant(&'static str, Box<Self>),
}

/// Takes values off the front of `bytes`. Each method gives `None` if they are not of the type that it is asked for.
pub(super) struct Parser<'a> {
    pub types: &'static Types,
    pub bytes: &'a [u8],
}

impl<'a> Parser<'a> {
    pub fn named(&mut self, name: &str) -> Option<Value<'a>> {
        self.value(self.types.get(name)?)
    }

    fn value(&mut self, stored: &'static Type) -> Option<Value<'a>> {
        Some(match stored {
            Type::Name(name) => self.named(name)?,
            Type::Unit => Value::Unit,
            Type::Bool => Value::Bool(self.plain()?),
            Type::U8 => Value::Unsigned(self.plain::<u8>()?.into()),
            Type::U16 => Value::Unsigned(self.plain::<u16>()?.into()),
            Type::U32 => Value::Unsigned(self.plain::<u32>()?.into()),
            Type::U64 => Value::Unsigned(self.plain()?),
            Type::I32 => Value::Signed(self.plain::<i32>()?.into()),
            Type::I64 => Value::Signed(self.plain()?),
            Type::F64 => Value::Unsigned(self.plain::<f64>()?.to_bits()),
            Type::Str => Value::Text(self.plain()?),
            Type::Bytes => Value::Bytes(self.plain()?),
            Type::Option(inner) => Value::Optional(match self.plain()? {
                true => Some(self.value(inner)?.into()),
                false => None,
            }),
            Type::Wrapper(inner) => self.value(inner)?,
            Type::Tuple(items) => self.list(items)?,
            Type::TupleArray { content, size } => self.list(repeat_n(&**content, *size))?,
            Type::Struct(fields) => {
                let fields = fields.iter().map(|Named(name, of)| Some((&**name, self.value(of)?)));
                Value::Fields(fields.collect::<Option<_>>()?)
            }
            Type::Enum(variants) => {
                let Named(name, content) = variants.get(&self.plain()?)?;
                Value::Variant(name, self.value(content)?.into())
            }
            Type::Collection(_) => return None,
        })
    }

    fn list(&mut self, items: impl IntoIterator<Item = &'static Type>) -> Option<Value<'a>> {
        items.into_iter().map(|item| self.value(item)).collect::<Option<_>>().map(Value::List)
    }

    fn plain<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let value;
        (value, self.bytes) = postcard::take_from_bytes(self.bytes).ok()?;
        Some(value)
    }
}

impl Value<'_> {
    /// The field of that name, in a structure or in a variant.
    pub fn field(&self, wanted: &str) -> Option<&Self> {
        match self {
            Self::Variant(_, content) => content.field(wanted),
            Self::Fields(fields) => {
                fields.iter().find(|(name, _)| *name == wanted).map(|(_, value)| value)
            }
            _ => None,
        }
    }
}

impl<'a> IntoDeserializer<'a> for &Value<'a> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

impl<'a> Deserializer<'a> for &Value<'a> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value, Error> {
        match self {
            Value::Unit => visitor.visit_unit(),
            Value::Bool(truth) => visitor.visit_bool(*truth),
            Value::Unsigned(number) => visitor.visit_u64(*number),
            Value::Signed(number) => visitor.visit_i64(*number),
            Value::Text(text) => visitor.visit_borrowed_str(text),
            Value::Bytes(bytes) => visitor.visit_borrowed_bytes(bytes),
            Value::Optional(None) => visitor.visit_none(),
            Value::Optional(Some(inner)) => visitor.visit_some(&**inner),
            Value::List(items) => SeqDeserializer::new(items.iter()).deserialize_any(visitor),
            Value::Fields(fields) => {
                let fields = fields.iter().map(|(name, value)| (*name, value));
                MapDeserializer::new(fields).deserialize_any(visitor)
            }
            Value::Variant(name, content) => {
                let entry = MapDeserializer::new([(*name, &**content)].into_iter());
                visitor.visit_enum(MapAccessDeserializer::new(entry))
            }
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'a>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    /// An address is stored as its bytes.
    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_ignored_any<V: Visitor<'a>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom("a field would be dropped"))
    }

    serde::forward_to_deserialize_any! {
        <V: Visitor<'a>>
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit
        unit_struct seq tuple tuple_struct map struct enum identifier
    }
}

/// As Rust would write it, on one line of ASCII.
impl fmt::Display for Value<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unit => Ok(()),
            Self::Bool(truth) => write!(f, "{truth}"),
            Self::Unsigned(number) => write!(f, "{number}"),
            Self::Signed(number) => write!(f, "{number}"),
            Self::Text(text) => Self::Bytes(text.as_bytes()).fmt(f),
            Self::Bytes(bytes) => match bytes.split_at_checked(QUOTED_BYTES) {
                Some((start, rest @ [_, ..])) => {
                    write!(f, "\"{}\" and {} bytes more", start.escape_ascii(), rest.len())
                }
                _ => write!(f, "\"{}\"", bytes.escape_ascii()),
            },
            Self::Optional(None) => f.write_str("none"),
            Self::Optional(Some(inner)) => inner.fmt(f),
            Self::List(items) => {
                write!(f, "[{}]", Vec::from_iter(items.iter().map(Self::to_string)).join(", "))
            }
            Self::Fields(fields) => {
                let fields = fields.iter().map(|(name, value)| format!("{name}: {value}"));
                write!(f, "{{ {} }}", Vec::from_iter(fields).join(", "))
            }
            Self::Variant(name, content) => match **content {
                Self::Unit => f.write_str(name),
                Self::Fields(_) => write!(f, "{name} {content}"),
                _ => write!(f, "{name}({content})"),
            },
        }
    }
}
