// Pairs of different bugs of one kind: `Pairs KIND a|b`.
import java.io.*;
import java.util.concurrent.*;
import java.util.logging.*;

public class Pairs {
    static void page(int number) { int[] pages = {}; pages[number] = 1; }
    static void require() { throw new IllegalStateException("bad\nstate"); }
    static void compact(boolean throwing) { if (throwing) require(); else page(1); }
    static void replicate(boolean throwing) { if (throwing) require(); else page(2); }

    public static void main(String[] words) throws Exception {
        String kind = words[0];
        boolean throwing = kind.equals("future") || kind.equals("exit");
        Runnable job = words[1].equals("a") ? () -> compact(throwing) : () -> replicate(throwing);
        if (kind.equals("future")) {
            ExecutorService pool = Executors.newSingleThreadExecutor();
            try { pool.submit(job).get(); } finally { pool.shutdown(); }
        }
        try {
            job.run();
        } catch (RuntimeException error) {
            StringWriter stack = new StringWriter();
            error.printStackTrace(new PrintWriter(stack));
            switch (kind) {
                case "logged" -> Logger.getGlobal().log(Level.SEVERE, "failed", error);
                case "margin" -> stack.toString().lines().forEach(line -> System.out.println("[db] " + line));
                case "exit" -> { error.printStackTrace(); System.exit(3); }
                default -> throw error;
            }
        }
    }
}
