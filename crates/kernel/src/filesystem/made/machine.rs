use super::Shape;
pub static PROC: Shape = Shape::Folder(&[]);
