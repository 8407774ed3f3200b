package io.crosswind.planner.estimation;

import io.crosswind.planner.cost.LoadForecast;

/**
 * Forecasts one site's load from its history. An episode is a period of about constant slowdown.
 * The current one is expected to last like the earlier ones of its kind that reached its age, and
 * to be followed by the long-run average.
 */
final class LoadForecaster {
  private static final double MIN_LOG_STEP = Math.log(1.8);
  private static final double MAX_UNLOADED_SLOWDOWN = 1.8;
  private static final double AVERAGE_SECONDS = 300;

  /** Shorter episodes are more likely noisy probes than load. */
  private static final double MIN_EPISODE_SECONDS = 2;

  private static final int MIN_EPISODE_COUNT = 3;

  /** The remainder that is assumed until {@link #MIN_EPISODE_COUNT} episodes have ended. */
  private static final double DEFAULT_PERSISTENCE_SECONDS = 60;

  private final SampleWindow loadedEpisodeSeconds = new SampleWindow(24);
  private final SampleWindow unloadedEpisodeSeconds = new SampleWindow(24);
  private double firstSeconds = Double.NaN;
  private double updateSeconds;
  private double episodeStartSeconds;
  private double episodeSlowdown;

  /** Work done is proportional to speed, so speeds are averaged and not slowdowns. */
  private double meanSpeed;

  private LoadForecast forecast = LoadForecast.CONSTANT;

  /** Records the slowdown of a single stage; to be called several times a second. */
  void recordSlowdown(double nowSeconds, double slowdown) {
    if (Double.isNaN(firstSeconds)) {
      firstSeconds = nowSeconds;
      meanSpeed = 1 / slowdown;
      startEpisode(nowSeconds, slowdown);
    } else if (nowSeconds > updateSeconds) {
      double gain =
          (nowSeconds - updateSeconds) / Math.min(AVERAGE_SECONDS, nowSeconds - firstSeconds);
      meanSpeed += Math.min(1, gain) * (1 / slowdown - meanSpeed);
    }
    updateSeconds = nowSeconds;
    if (Math.abs(Math.log(slowdown / episodeSlowdown)) > MIN_LOG_STEP) {
      if (nowSeconds - episodeStartSeconds >= MIN_EPISODE_SECONDS) {
        getSimilarEpisodes().addSample(nowSeconds - episodeStartSeconds);
      }
      startEpisode(nowSeconds, slowdown);
    }
    forecast =
        new LoadForecast(estimateRemainingSeconds(nowSeconds - episodeStartSeconds), 1 / meanSpeed);
  }

  LoadForecast getForecast() {
    return forecast;
  }

  private void startEpisode(double nowSeconds, double slowdown) {
    episodeStartSeconds = nowSeconds;
    episodeSlowdown = slowdown;
  }

  /** An episode that has outlasted all earlier ones is expected to last as long again. */
  private double estimateRemainingSeconds(double ageSeconds) {
    SampleWindow episodes = getSimilarEpisodes();
    return episodes.getSampleCount() < MIN_EPISODE_COUNT
        ? Math.max(DEFAULT_PERSISTENCE_SECONDS, ageSeconds)
        : episodes.computeMedianAbove(ageSeconds, 2 * ageSeconds) - ageSeconds;
  }

  private SampleWindow getSimilarEpisodes() {
    return episodeSlowdown > MAX_UNLOADED_SLOWDOWN ? loadedEpisodeSeconds : unloadedEpisodeSeconds;
  }
}
