// Logs to a file the failure of a class that it defines from bytes, or only a text that names that class. Then it exits.
import java.io.*;
import java.util.function.Consumer;

class Loader extends ClassLoader {
    public static void main(String[] arguments) throws Exception {
        var code = new FileInputStream("/scenario/plugin").readAllBytes();
        var log = new PrintStream("log");
        if (arguments[0].equals("quoted")) {
            log.println("java.lang.AssertionError\n\tat Plugin.accept(Plugin.java:1)");
            System.exit(1);
        }
        var constructor = new Loader().defineClass(null, code, 0, code.length).getDeclaredConstructor();
        constructor.setAccessible(true);
        try {
            ((Consumer<String>) constructor.newInstance()).accept(arguments[0]);
        } catch (Throwable error) {
            error.printStackTrace(log);
            System.exit(1);
        }
    }
}

class Plugin implements Consumer<String> {
    public void accept(String way) {
        if (way.equals("buggy")) throw new AssertionError("two leaders");
        throw new IllegalStateException("no database", new java.net.ConnectException("Connection refused"));
    }
}
