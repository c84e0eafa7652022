use super::Shape;
pub static SYS: Shape = Shape::Folder(&[]);
pub static TERMINALS: Shape = Shape::Folder(&[]);
