//! Numbers as programs print them, and as bounds give them.

use crate::document::units::{Bandwidth, Size, Time};

/// The base units are nanoseconds, bytes, and bits a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dimension {
    Number,
    Time,
    Size,
    Bandwidth,
}

/// What a measure's bare numbers stand for.
#[derive(Clone, Copy, Debug)]
pub struct Scale {
    pub dimension: Dimension,
    /// Their unit, in base units.
    factor: f64,
}

impl Dimension {
    /// Returns so many base units as make one `unit`.
    fn factor_of(self, unit: &str) -> Option<f64> {
        let one = format!("1{unit}");
        let factor = match self {
            _ if !unit.starts_with(char::is_alphabetic) => None,
            Self::Number => None,
            Self::Time => one.parse::<Time>().ok().map(|time| time.0),
            Self::Size => one.parse::<Size>().ok().map(|size| size.0),
            Self::Bandwidth if !unit.contains("bit") => None,
            Self::Bandwidth => one.parse::<Bandwidth>().ok().map(|bandwidth| bandwidth.0),
        };
        factor.map(|factor| factor as f64)
    }
}

impl Scale {
    pub(super) fn of(dimension: Dimension) -> Self {
        Self { dimension, factor: if dimension == Dimension::Time { 1e9 } else { 1.0 } }
    }

    pub(super) fn of_unit(unit: &str) -> Option<Self> {
        [Dimension::Time, Dimension::Size, Dimension::Bandwidth]
            .into_iter()
            .find_map(|dimension| Some(Self { dimension, factor: dimension.factor_of(unit)? }))
    }

    /// Returns a bare `number` in base units.
    pub fn apply(self, number: f64) -> f64 {
        self.rounded(number * self.factor)
    }

    /// A time is whole nanoseconds, so that `1.1s` and `1100ms` are equal.
    fn rounded(self, value: f64) -> f64 {
        if self.dimension == Dimension::Time { value.round() } else { value }
    }

    /// Returns `text` in base units, if it is a finite number: bare, with a unit, or in parts, as in `1m30.5s`.
    pub fn read(self, text: &str) -> Option<f64> {
        let bare = text.trim().parse().ok().map(|number| self.apply(number));
        bare.or_else(|| self.read_with_units(text.trim())).filter(|value| value.is_finite())
    }

    pub(super) fn read_with_units(self, text: &str) -> Option<f64> {
        let is_numeric = |letter: char| letter.is_ascii_digit() || letter == '.';
        let (mut rest, sign) = text.strip_prefix('-').map_or((text, 1.0), |size| (size, -1.0));
        let mut sum = None;
        while !rest.is_empty() {
            let (number, after) = rest.split_at(rest.find(|letter| !is_numeric(letter))?);
            let (unit, after) = after.split_at(after.find(is_numeric).unwrap_or(after.len()));
            let part = number.parse::<f64>().ok()? * self.dimension.factor_of(unit.trim())?;
            (sum, rest) = (Some(sum.unwrap_or(0.0) + part), after);
        }
        sum.map(|sum| self.rounded(sign * sum))
    }
}

#[test]
fn a_number_may_bring_its_own_units() {
    let scale = Scale::of_unit("ms").unwrap();
    let read =
        ["1.5", "2e3", "-4", "250µs", "1m30.5s", "3 s"].map(|text| scale.read(text).unwrap());
    assert_eq!(read, [1.5e6, 2e9, -4e6, 250e3, 90.5e9, 3e9]);
    assert_eq!(
        ["", "NaN", "inf", "1,5", "3MB", "s", "1s5"].map(|text| scale.read(text)),
        [None; 7]
    );
    assert_eq!(Scale::of_unit("KiB").unwrap().read("2"), Some(2048.0));
    assert!(Scale::of_unit("k").is_none() && Scale::of_unit("").is_none());
}
