// Copies another program's reports line by line, and gives up.
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;

class Copier {
    public static void main(String[] arguments) throws Exception {
        Files.lines(Path.of("/scenario/old.log")).forEach(new PrintStream("copy")::println);
        System.exit(1);
    }
}
