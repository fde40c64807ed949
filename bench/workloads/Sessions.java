import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Sessionises a click stream in four partitions: a large, slowly changing heap and much garbage. */
public class Sessions {
  static final int PARTITIONS = 4;
  static final int CLICKS_KEPT = 24;

  record Click(long time, String url) {}

  static String url(SplittableRandom random) {
    return String.format("https://shop.example/item/%d?campaign=%016x&referrer=%016x",
        random.nextInt(100_000), random.nextLong(), random.nextLong());
  }

  static long partition(long seed, int users) {
    var random = new SplittableRandom(seed);
    var sessions = new HashMap<String, ArrayDeque<Click>>();
    long digest = 0;
    for (long time = 0; time < 3L * CLICKS_KEPT * users; ) {
      double draw = random.nextDouble();
      boolean loading = sessions.size() < users;
      String user = "user" + (loading ? sessions.size() : (int) (users * draw * draw * draw));
      var clicks = sessions.computeIfAbsent(user, name -> new ArrayDeque<>());
      for (int burst = loading ? CLICKS_KEPT : 1 + random.nextInt(8); burst > 0; burst--) {
        clicks.addLast(new Click(time++, url(random)));
        if (clicks.size() > CLICKS_KEPT) {
          digest = 31 * digest + clicks.removeFirst().hashCode();
        }
      }
    }
    for (var clicks : sessions.values()) {
      digest += clicks.stream().mapToLong(Click::hashCode).sum();
    }
    return digest;
  }

  public static void main(String[] arguments) {
    long seed = Long.parseLong(arguments[0]);
    int users = 300 * Integer.parseInt(arguments[1]);
    long digest = IntStream.range(0, PARTITIONS).parallel()
        .mapToLong(index -> partition(seed * PARTITIONS + index, users)).sum();
    System.out.printf("%016x%n", digest);
  }
}
