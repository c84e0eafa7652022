//! Text in columns. `format!` panics at a width beyond 65,535, which a stored name or list can have.

/// Returns a line for each of the `rows`. The first `left_columns` are set to the left, and the others to the right.
pub fn aligned<Row: AsRef<[String]>>(rows: &[Row], left_columns: usize) -> String {
    let width = |column: usize| {
        rows.iter()
            .filter_map(|row| row.as_ref().get(column))
            .map(|cell| cell.chars().count())
            .max()
    };
    let widths = Vec::from_iter((0..).map_while(width));
    let mut text = String::new();
    for row in rows {
        let (mut line, row) = (String::new(), row.as_ref());
        for (column, (cell, width)) in row.iter().zip(&widths).enumerate() {
            let padding = || " ".repeat(width - cell.chars().count());
            if column >= left_columns {
                line += &padding();
            }
            line += cell;
            if column + 1 < row.len() {
                line += &if column < left_columns { padding() } else { String::new() };
                line += "  ";
            }
        }
        text += line.trim_end();
        text.push('\n');
    }
    text
}

#[test]
fn a_cell_may_have_any_width() {
    let (wide, spaces) = ("x".repeat(70_000), " ".repeat(69_999));
    let rows = [[&*wide, "1"], ["é", "22"]].map(|row| row.map(String::from));
    assert_eq!(aligned(&rows, 1), format!("{wide}   1\né{spaces}  22\n"));
    assert_eq!(aligned(&rows, 2), format!("{wide}  1\né{spaces}  22\n"));
}
