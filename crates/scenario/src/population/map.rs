//! A map of named places, from a table of round trips in CSV. It becomes a graph with a node for each place.

use std::fmt::Write;
use std::path::Path;

use tidelock_protocol::Span;

use crate::ReadSideFile;
use crate::document::units::Time;
use crate::document::{Document, GraphKind};
use crate::error::{Mistake, Result};

const WORLD: &str = include_str!("world.csv");
/// Between two hosts at one place, unless the table says. It is that of two hosts with no map.
const ROUND_TRIP_WITHIN_PLACE: Span = Span::from_millis(2);
/// The graph has an edge for each pair.
const MAX_PLACES: usize = 1000;

#[derive(Default)]
pub struct Map {
    /// By their nodes' ids. Each is `REGION/SITE`, or a region with one site.
    pub places: Vec<String>,
    pub gml: String,
}

impl Map {
    /// A scenario whose graph is of another kind gets a map with no places.
    pub fn read(document: &Document, read: &mut ReadSideFile<'_>) -> Result<Self> {
        let Some(graph) = document.network.as_ref().map(|network| &network.graph) else {
            return Ok(Self::default());
        };
        match (&graph.kind, &graph.inline, &graph.file) {
            (GraphKind::World, None, None) => Self::parse(WORLD),
            (GraphKind::Matrix, None, Some(file)) => {
                let bytes = crate::network::read_file(file, read)?;
                let (text, path) = (decode(&bytes), Path::new(file.path.as_str()));
                Self::parse(&text)
                    .map_err(|mistake| Mistake::Elsewhere(mistake.in_file(path, &text)))
            }
            (GraphKind::World | GraphKind::Matrix, ..) => Err(graph.mistake(
                "it isn't clear which map to use",
                "`type: matrix` takes a `file`, and `type: world` takes nothing else",
            )),
            _ => Ok(Self::default()),
        }
    }

    /// Returns the nodes in the region or at the site that was written at `bytes`.
    pub fn nodes_in(&self, name: &str, bytes: &std::ops::Range<usize>) -> Result<Vec<u32>> {
        if self.places.is_empty() {
            let help = "add `network: { graph: { type: world } }`, or a `matrix` of your own";
            return Err(Mistake::new(bytes.clone(), "there is no map with regions", help));
        }
        let wanted = normal(name);
        let is_in = |place: &str| place == wanted || place.split('/').any(|part| part == wanted);
        let nodes = (0..).zip(&self.places).filter(|(_, place)| is_in(place));
        let nodes = Vec::from_iter(nodes.map(|(node, _)| node));
        if nodes.is_empty() {
            let mut regions = Vec::from_iter(self.places.iter().map(|place| region_of(place)));
            regions.dedup();
            let sites = self.places.iter().filter_map(|place| Some(place.split_once('/')?.1));
            return Err(Mistake::unknown(
                bytes.clone(),
                "region",
                name,
                regions.into_iter().chain(sites),
            ));
        }
        Ok(nodes)
    }

    fn parse(text: &str) -> Result<Self> {
        let rows = rows(text)?;
        let layout = "give the places in the first row and in the first column, and a round trip in each other cell";
        let Some((heading, rows)) =
            rows.split_first().filter(|(heading, _)| heading.cells.len() > 1)
        else {
            return Err(Mistake::new(0..0, "this is no table of round trips", layout));
        };
        let places = Vec::from_iter(heading.cells[1..].iter().map(|name| normal(name)));
        if places.len() > MAX_PLACES {
            return Err(heading
                .mistake(format!("a map has at most {MAX_PLACES} places"), "use a graph in GML"));
        }
        let mut trips = vec![None::<Vec<Option<Span>>>; places.len()];
        for (column, name) in places.iter().enumerate() {
            if name.is_empty() || places[..column].contains(name) {
                let message = format!("column {} has no name of its own", column + 2);
                return Err(heading.mistake(message, layout));
            }
        }
        for row in rows {
            let name = normal(&row.cells[0]);
            let Some(from) = places.iter().position(|place| *place == name) else {
                return Err(row.mistake(format!("the first row has no place `{name}`"), layout));
            };
            if row.cells.len() > places.len() + 1 {
                let help = "if its numbers have decimal commas, put them in quotes or write points";
                return Err(row.mistake("this row is longer than the first", help));
            }
            let cells = (1..=places.len()).map(|column| row.round_trip(column));
            if trips[from].replace(cells.collect::<Result<_>>()?).is_some() {
                return Err(row.mistake(format!("`{name}` has two rows"), "remove one"));
            }
        }

        let given =
            |from: usize, to: usize| trips[from].as_ref()?[to].filter(|&trip| trip > Span::ZERO);
        let mut gml = String::from("graph [ directed 1\n");
        for (from, name) in places.iter().enumerate() {
            _ = writeln!(gml, "node [ id {from} ]");
            for (to, other) in places.iter().enumerate() {
                let trip = given(from, to)
                    .or(given(to, from))
                    .or((from == to).then_some(ROUND_TRIP_WITHIN_PLACE));
                let Some(trip) = trip else {
                    let message = format!("there is no round trip between `{name}` and `{other}`");
                    return Err(
                        heading.mistake(message, "give one above zero, in either direction")
                    );
                };
                let one_way = Time(trip.as_nanos().div_ceil(2));
                _ = writeln!(gml, "edge [ source {from} target {to} latency \"{one_way}\" ]");
            }
        }
        Ok(Self { places, gml: gml + "]" })
    }
}

pub fn region_of(place: &str) -> &str {
    place.split('/').next().unwrap_or(place)
}

/// `North America` in a table is `north_america` in a scenario.
fn normal(name: &str) -> String {
    let words = |part: &str| Vec::from_iter(part.split_whitespace()).join("_");
    Vec::from_iter(name.to_lowercase().split('/').map(words)).join("/")
}

/// Spreadsheets save UTF-8 or UTF-16 with a byte order mark, or their system's code page with none.
fn decode(bytes: &[u8]) -> String {
    let guess =
        if str::from_utf8(bytes).is_ok() { encoding_rs::UTF_8 } else { encoding_rs::WINDOWS_1252 };
    guess.decode(bytes).0.replace("\r\n", "\n").replace('\r', "\n")
}

struct Row {
    /// The last is not empty.
    cells: Vec<String>,
    start: usize,
    /// Where semicolons separate the cells, a comma in a number is a decimal one.
    has_decimal_commas: bool,
}

impl Row {
    fn mistake(&self, message: impl Into<String>, help: &str) -> Mistake {
        Mistake::new(self.start..self.start + 1, message, help)
    }

    /// A bare number is in milliseconds.
    fn round_trip(&self, column: usize) -> Result<Option<Span>> {
        let cell = self.cells.get(column).map_or("", String::as_str);
        if matches!(cell, "" | "-") {
            return Ok(None);
        }
        let may_have_thousands = cell.split_once(',').is_some_and(|(_, rest)| rest.len() == 3);
        if may_have_thousands && !self.has_decimal_commas {
            let message = format!("the comma of `{cell}` may mark decimals or thousands");
            return Err(self.mistake(message, "write a decimal point, or no comma"));
        }
        let unit = if cell.ends_with(|last: char| last.is_ascii_digit()) { "ms" } else { "" };
        let time = format!("{}{unit}", cell.replace(',', ".")).parse::<Time>().map_err(|_| {
            let message = format!("`{cell}`, in column {}, is no round trip", column + 1);
            self.mistake(message, "write milliseconds, such as `83.5`, or a time with its unit")
        })?;
        Ok(Some(time.span()))
    }
}

/// Returns the rows that have anything in them. The first line shows what separates the cells.
fn rows(text: &str) -> Result<Vec<Row>> {
    let is_content = |line: &&str| {
        !line.trim().is_empty() && !line.starts_with('#') && !line.starts_with("sep=")
    };
    let first = text.lines().find(is_content).unwrap_or_default();
    let separator = ['\t', ';'].into_iter().find(|&sign| first.contains(sign)).unwrap_or(',');
    let mut reader = csv::ReaderBuilder::new();
    reader.has_headers(false).flexible(true).comment(Some(b'#')).delimiter(separator as u8);
    let mut rows = Vec::new();
    for record in reader.from_reader(text.as_bytes()).records() {
        let record =
            record.map_err(|error| Mistake::new(0..0, error.to_string(), "save it as CSV"))?;
        let mut cells = Vec::from_iter(record.iter().map(|cell| cell.trim().to_owned()));
        while cells.pop_if(|cell| cell.is_empty()).is_some() {}
        if cells.first().is_some_and(|cell| !cell.starts_with("sep=")) {
            rows.push(Row {
                cells,
                has_decimal_commas: separator == ';',
                start: record.position().map_or(0, |at| at.byte() as usize),
            });
        }
    }
    Ok(rows)
}
