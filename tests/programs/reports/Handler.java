// Logs an exception to a file in the style that the first argument names, and exits or runs on.
import java.io.*;
import java.net.ConnectException;
import java.util.List;
import java.util.logging.*;

class Handler {
    public static void main(String[] arguments) throws Exception {
        try {
            switch (arguments[1]) {
                case "null" -> List.of((Object) null, 1);
                case "refused" -> throw new IllegalStateException("no database", new ConnectException("Connection refused"));
                default -> throw new AssertionError("two leaders");
            }
        } catch (Throwable error) {
            log(arguments[0], error);
        }
        if (arguments[1].equals("handled")) Thread.sleep(99_000);
        System.exit(1);
    }

    static void log(String style, Throwable error) throws IOException {
        var file = new PrintStream("log");
        var text = new StringWriter();
        error.printStackTrace(new PrintWriter(text));
        switch (style) {
            case "lines" -> error.printStackTrace(file);
            case "json" -> file.println("{\"stack\":\"" + text.toString().replace("\n", "\\n").replace("\t", "\\t") + "\"}");
            default -> {
                var handler = new StreamHandler(file, new SimpleFormatter());
                var record = new LogRecord(Level.SEVERE, "failed");
                record.setThrown(error);
                handler.publish(record);
                handler.flush();
            }
        }
    }
}
